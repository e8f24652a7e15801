package almanac.checker.workload;

/**
 * How fast the clients go.
 *
 * @param editFactor multiplies the rate of edits
 * @param slowdown divides the rates of all requests
 */
public record Pace(int editFactor, int slowdown) {}
