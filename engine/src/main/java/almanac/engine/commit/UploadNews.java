package almanac.engine.commit;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.node.Node;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;

/** Enters in a draft what a tenant is told of an upload's end: its place among the recent ones, and the time of a refusal. */
record UploadNews(Node node, Draft draft) {
    /** The draft must have read this one's outcome. */
    Key key() {
        return Remembered.keyOfRecent(draft.hash());
    }

    /** A dry run is a read, and a digest that is offered in place of a file is only a question. */
    void ended(Upload upload, Outcome.Ended end) {
        Problem problem = end.problem();
        if (!upload.plan().commits() || (problem != null && problem.code() == ErrorCode.FILE_UNKNOWN)) {

            return;
        }
        Remembered stored = draft.outcome(key());
        Outcome.Recent recent = stored == null ? Outcome.Recent.NONE : (Outcome.Recent) stored.outcome();
        Outcome.Recent.Item item = new Outcome.Recent.Item(
                upload.id(), node.scheduler().wallMillis(), upload.request().token(), upload.action());
        draft.remember(key(), new Remembered(recent.and(item)));
        if (problem != null && !(upload.plan() instanceof UploadPlan.Restore)) {
            failed(problem);
        }
    }

    /** A file or a part was not taken. That is no news if it was given up, is to be sent again, or only lost a race for its source. */
    void failed(Problem problem) {
        boolean isNews = switch (problem.code()) {
            case SOURCE_CHANGED, UPLOAD_CLOSED, DIGEST_MISMATCH -> false;
            case STORAGE_FULL -> true;
            default -> problem.code().isRefusal() && !problem.details().containsKey("needs_part");
        };
        Table table = draft.table();
        if (isNews && table.exists()) {
            draft.set(table.with(table.base()
                    .with(table.deliveries().refusedAt(node.scheduler().wallMillis()))));
        }
    }
}
