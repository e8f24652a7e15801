/** The benchmarks: scheduled load against a cluster, with every answer checked against a model. */
@NullMarked
package almanac.bench;

import org.jspecify.annotations.NullMarked;
