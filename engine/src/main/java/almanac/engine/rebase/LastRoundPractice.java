package almanac.engine.rebase;

import almanac.engine.cluster.Call;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonTypeName;

/**
 * Has a committer go through a last round while a large file is still arriving. The table's edits wait during the real one, which
 * takes several times as long while its code is cold. Nothing uses the result, and no edit waits for it.
 *
 * @param soFar what the builder's own {@linkplain Rebaser#practise practice} has come to
 */
@JsonTypeName("practise-last-round")
public record LastRoundPractice(TableName table, long baseVersion, Rebased soFar) implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
        return Boolean.class;
    }

    public static void answerAt(Node committer) {
        committer.calls().answer(LastRoundPractice.class, practice -> practice.runAt(committer));
    }

    private boolean runAt(Node node) {
        Table now = node.table(table);
        if (!now.exists() || now.base().version() != baseVersion || now.version() <= soFar.through()) {
            return false;
        }
        Replacement same = Replacement.of(now.columns(), now.base().file());
        return new Prepared(now, same, soFar).editBytesBehind(now)
                        <= node.sizes().sliceBytes()
                && Tasks.attempt(
                        "practise a last round",
                        () -> new Rebaser(node, table, same, null, Limits.LIGHT_BYTES).practise(now, soFar));
    }
}
