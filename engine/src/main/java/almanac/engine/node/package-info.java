/** The services that the roles of one node share. */
@NullMarked
package almanac.engine.node;

import org.jspecify.annotations.NullMarked;
