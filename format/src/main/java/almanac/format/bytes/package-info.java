/** Numbers, texts and addresses as bytes. */
@NullMarked
package almanac.format.bytes;

import org.jspecify.annotations.NullMarked;
