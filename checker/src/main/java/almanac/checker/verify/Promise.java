package almanac.checker.verify;

import almanac.checker.record.Entry.Topic;

/** What Almanac promises, as far as a client can tell. */
public enum Promise {
    SAVED("Each table ends as its acknowledged writes leave it"),
    ONE_HISTORY("Each version is one commit of acknowledged writes, and nothing else made one"),
    REAL_TIME("A write or base comes after every version known before it was sent"),
    ONE_OUTCOME("A key gives the same outcome every time, from any node"),
    KEY_REUSE("Another request under a used key is refused"),
    REFUSALS("A refusal was true at some moment of its request"),
    CLEAR_ERRORS("A request that meets a fault is told the cause, and never gets 500"),
    CONDITIONS("Patches and conditional edits commit only on the row that they require"),
    UPLOAD_CONFLICTS("No upload commits over another, a drop, or edits or clashes that it was to refuse"),
    UPLOAD_COUNTS("An upload's reply counts its rows and the edits that it met"),
    UPLOAD_EDITS("An upload lists those edits, with each row before and after"),
    HELD_EDITS("The list of held edits is exactly what the rule leaves"),
    WHOLE_FILES("No file commits that has shrunk or was cut, unless that was allowed"),
    DRY_RUNS("A dry run counts the rows that a commit would add, change and remove"),
    REVIEWS("A lookup in an upload in review is exactly what its approval would leave"),
    COLUMNS("Columns change only when allowed, and never at the cost of an edit"),
    UPLOADS_END("An accepted upload ends without its client"),
    WRITES_END("Every write gets an outcome once the faults end"),
    EXACT_LOOKUPS("A lookup's rows are exactly the table at its version"),
    EXACT_SCANS("An export, or all pages of rows, is exactly the table at its version"),
    EXACT_CHANGES("The changes are exactly the commits"),
    EXACT_HISTORY("The history lists each commit as it was, for as long as promised"),
    LATEST("A table's description gives its latest version, columns and rows"),
    FORWARD("A copy, or a client library, never goes back"),
    NODE_FORWARD("A serving node's replies don't go back while it runs"),
    TOKENS("A lookup gets its min_version or later, or is refused"),
    HONEST_LABELS("An answer that isn't labelled stale is at most 5 s old"),
    CATCH_UP("Every serving node comes to answer from the latest version"),
    LOOKUPS_GO_ON("Lookups go on without the pointer service or the store, and while copies move"),
    PLANNED_STOPS("A planned stop fails no lookup of the client library, nor one sent to another node"),
    EDITS_GO_ON("As the store's disks fill, uploads are refused and edits are not"),
    ZONE_MAY_BE_LOST("Edits and uploads go on without a zone that is safe to lose"),
    OWN_SIDE("No lookup leaves a side that has a live copy at its version"),
    BACKUP_HOLDS("A recovered cluster is the lost one at one moment of the backup"),
    NO_VERSION_TWICE("A recovered cluster gives out no version of the lost one"),
    REVOKED("A revoked token stays revoked"),
    ERASED("A purge or a tenant's deletion ends, keeps what it should, and leaves no way back"),
    LOCAL_GOES_ON("A process with local tables keeps running, and comes to answer for each table"),
    FORCED_START("After a forced start, nodes and followers agree on a past state, and give up what was lost"),
    RECOVERY("After a fault all nodes run, and become ready and safe to stop");

    final String text;

    Promise(String text) {
        this.text = text;
    }

    static Promise of(Topic topic) {
        return switch (topic) {
            case ERASURE -> ERASED;
            case LOCAL_CLIENT -> LOCAL_GOES_ON;
            case FORCED_START -> FORCED_START;
        };
    }

    /** Whether a check of it holds even if the model lacks some writes. */
    boolean needsNoModel() {
        return switch (this) {
            case ONE_OUTCOME, KEY_REUSE, FORWARD, NODE_FORWARD, TOKENS, HONEST_LABELS, NO_VERSION_TWICE, REVOKED ->
                true;
            default -> false;
        };
    }

    Finding.Kind whenBroken() {
        return switch (this) {
            case CLEAR_ERRORS,
                    UPLOADS_END,
                    WRITES_END,
                    CATCH_UP,
                    LOOKUPS_GO_ON,
                    PLANNED_STOPS,
                    EDITS_GO_ON,
                    ZONE_MAY_BE_LOST,
                    OWN_SIDE,
                    LOCAL_GOES_ON,
                    RECOVERY -> Finding.Kind.UNANSWERED;
            default -> Finding.Kind.WRONG;
        };
    }
}
