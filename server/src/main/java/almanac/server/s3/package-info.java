/** An S3 bucket in place of the store nodes, and the choice between the two. */
@NullMarked
package almanac.server.s3;

import org.jspecify.annotations.NullMarked;
