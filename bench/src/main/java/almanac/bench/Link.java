package almanac.bench;

/** Carries lookups to one serving node and their answers to a {@link Checker}, all on one event loop. */
interface Link {
    /** The listener is told exactly once, and never from within this call. */
    void send(Lookup lookup);
}
