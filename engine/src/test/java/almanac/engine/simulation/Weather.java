package almanac.engine.simulation;

/**
 * How often each small thing goes wrong.
 *
 * @param slow a message takes up to seconds
 * @param lost a request or a reply is lost
 * @param late a request arrives after its sender has given up
 * @param repeated a message or a swap is sent twice
 * @param feed the feed of changes lags, or starts over with the whole map
 * @param haunted a deleted object comes back
 */
record Weather(
        long latencyMicros, double slow, double lost, double late, double repeated, double feed, double haunted) {
    static final Weather CALM = new Weather(1000, 0, 0, 0, 0, 0, 0);

    /** Each kind is left out of some seeds, so that it doesn't always mask the others. */
    static Weather draw(Dice dice) {
        return new Weather(
                dice.oneOf(300, 2000, 15_000),
                dice.oneOf(0.0, 0.003, 0.03),
                dice.oneOf(0.0, 0.002, 0.02),
                dice.oneOf(0.0, 0.001, 0.01),
                dice.oneOf(0.0, 0.02, 0.2),
                dice.oneOf(0.0, 0.02, 0.2),
                dice.oneOf(0.0, 0.05, 0.3));
    }
}
