/** Reads a table at one version, by laying its edits and differences over its file. */
@NullMarked
package almanac.format.view;

import org.jspecify.annotations.NullMarked;
