/** Uploads and restores. {@link almanac.engine.upload.UploadWorkflow} tells what happens to one. */
@NullMarked
package almanac.engine.upload;

import org.jspecify.annotations.NullMarked;
