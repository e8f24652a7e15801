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
import java.util.List;

/** Enters in a draft what a tenant is told of an upload: its place among the begun merges and the recent ends, and the time of a refusal. */
record UploadNews(Node node, Draft draft) {
    /** The draft must have read this one's outcome. */
    Key key() {
        return Remembered.keyOfRecent(draft.hash());
    }

    /** Its key has just been given a place in the order of uploads. */
    void begun(Upload upload) {
        if (!(upload.plan() instanceof UploadPlan.Merge) || upload.level() < Outcome.BegunMerges.LEVEL) {
            return;
        }
        Key key = Remembered.keyOfBegunMerges(draft.hash());
        draft.readOutcomes(List.of(key));
        Remembered stored = draft.outcome(key);
        Outcome.BegunMerges before = stored == null ? Outcome.BegunMerges.NONE : (Outcome.BegunMerges) stored.outcome();
        draft.remember(
                key,
                new Remembered(before.and(new Outcome.BegunMerges.Begun(
                        upload.request().key(), draft.table().version()))));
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
