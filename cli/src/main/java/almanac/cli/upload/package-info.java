/** The upload command: a file of any size, sent in parallel parts that resume. */
@NullMarked
package almanac.cli.upload;

import org.jspecify.annotations.NullMarked;
