package almanac.engine.commit;

import java.util.concurrent.CompletableFuture;

/** A write in a table's queue, with about the memory that it holds. */
record Waiting(Write write, long sinceMillis, long bytes, CompletableFuture<Outcome> outcome) {
    /** Upkeep, and the ends of uploads that are open, go on while merges are behind. Nothing new is let in, and no edits. */
    boolean mayOvertake() {
        return switch (write.operation()) {
            case Operation.Compact _,
                    Operation.Fold _,
                    Operation.Purge _,
                    Operation.Wipe _,
                    Operation.Relocate _,
                    Operation.CommitUpload _,
                    Operation.CloseUpload _ -> true;
            default -> false;
        };
    }

    boolean asksForSalvage() {
        return Salvage.isAskedBy(write.operation());
    }

    String tenant() {
        return write.table().tenant();
    }

    /** Edits go together, as do settlements. Anything else goes alone. */
    boolean goesWith(Waiting other) {
        return (isEdit() && other.isEdit()) || (isSettlement() && other.isSettlement());
    }

    boolean isSettlement() {
        return write.operation() instanceof Operation.Settle;
    }

    boolean readsRows() {
        return write.operation() instanceof Operation.EditRows rows
                && rows.edits().stream().anyMatch(Edit::readsRow);
    }

    boolean isEdit() {
        return write.operation() instanceof Operation.EditRows;
    }
}
