/** Packs rows so that each can be read by itself, in forms that it learns from them. */
@NullMarked
package almanac.format.codec;

import org.jspecify.annotations.NullMarked;
