package almanac.server.pointer;

/**
 * What a run of Ratis had applied, voted in and acknowledged when it was closed. A process that still knows this can
 * check its disk against it, and so go on in its group with no help from a quorum.
 *
 * @param syncedIndex the last entry that it may have acknowledged
 */
record Promises(Admission applied, long term, long syncedIndex) {}
