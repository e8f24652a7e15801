/**
 * What Almanac does, written against the ports in {@code almanac.engine.port}. This package wires a node's roles
 * together.
 */
@NullMarked
package almanac.engine;

import org.jspecify.annotations.NullMarked;
