package almanac.engine.simulation;

import almanac.engine.catalog.Placement;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.TableName;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.format.snapshot.FileChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** One write of a client, however often it is sent. Its token is its own, which is how a commit is traced back to it. */
final class Ask {
    /** All that happened under one idempotency key. */
    static final class Binding {
        final String key;
        final long sinceMillis;
        final int firstStep;
        final List<Ask> asks = new ArrayList<>();
        String outcome;
        Long base;

        /** The place of its first try among all openings. */
        Long order;

        /** Whether its client has tried to abort its upload. */
        boolean isAborted;

        Binding(String key, long sinceMillis, int firstStep) {
            this.key = key;
            this.sinceMillis = sinceMillis;
            this.firstStep = firstStep;
        }
    }

    /**
     * The terms on which an upload was opened.
     *
     * @param openedAt the version at its first try
     * @param order the place of that try among all openings
     * @param millis when this try was opened
     * @param version the table's then, whose names its rules have
     */
    record Opening(
            long upload,
            long base,
            long openedAt,
            long order,
            long millis,
            long version,
            boolean overwrite,
            EditPolicy policy,
            int level) {}

    final Ledger ledger;
    final Binding binding;
    final Intent intent;
    final Caller caller;
    final long madeMillis;

    /** The table's policy when it was made, as a place in {@link Ledger#policies}. */
    final int firstPolicy;

    final List<Opening> openings = new ArrayList<>();

    /** More than one only if it was sent again after its key had expired. */
    final List<Long> commits = new ArrayList<>();

    /** How many builders' processes have taken its upload on. */
    int attempts;

    Ask(Ledger ledger, Binding binding, Intent intent, String token, String sender, long madeMillis) {
        this.madeMillis = madeMillis;
        this.ledger = ledger;
        this.firstPolicy = ledger.policies.size() - 1;
        this.binding = binding;
        this.intent = intent;
        this.caller =
                new Caller(token, binding.key).named(sender).actingFor(token.hashCode() % 4 == 0 ? "for " + token : "");
        binding.asks.add(this);
    }

    TableName table() {
        return ledger.name;
    }

    String sender() {
        return caller.tokenName().isEmpty() ? caller.token() : caller.tokenName();
    }

    boolean isMerge() {
        return rule().mode() == RuleOptions.Mode.MERGE;
    }

    boolean isUndo() {
        return intent instanceof Intent.Restore restore && restore.isUndo();
    }

    boolean refuses() {
        return options().refuse() == null ? options().base() != null : options().refuse();
    }

    boolean isDryRun() {
        return intent instanceof Intent.Replace replace && replace.options().dryRun();
    }

    boolean makesVersion(UploadResult result) {
        return !isDryRun()
                && !result.inReview()
                && !(options().ruleOptions().mode() == RuleOptions.Mode.EDITS
                        && result.changes().equals(FileChanges.NONE));
    }

    /** Those of an upload or a restore. */
    UploadOptions options() {
        return switch (intent) {
            case Intent.Restore restore -> UploadOptions.ofRestore(restore.base(), restore.refuse());

            default -> ((Intent.Replace) intent).options();
        };
    }

    RuleOptions rule() {
        return Objects.requireNonNullElse(options().rule(), RuleOptions.UNSTATED);
    }

    /** Whether it sends a whole file, as neither a merge nor a restore does. */
    boolean isReplace() {
        return intent instanceof Intent.Replace && rule().mode() == null;
    }

    boolean overwritesMerges(Opening opening) {
        return Boolean.TRUE.equals(rule().overwriteMerges())
                || opening.overwrite()
                || options().base() != null;
    }

    /** The new name of each column that gets one. */
    Map<String, String> renames() {
        return Objects.requireNonNullElse(rule().renames(), List.<String>of()).stream()
                .map(rename -> rename.split(":"))
                .collect(Collectors.toMap(names -> names[0], names -> names[1]));
    }

    /** How it is opened on a table with these settings. */
    Opening opening(long upload, long base, long openedAt, long order, int level) {
        Placement settings = ledger.settings;
        boolean overwrite = Objects.requireNonNullElse(options().overwriteEdits(), settings.overwriteEdits());
        EditPolicy own = new EditPolicy(rule().onClash(), null, rule().allowShrink());
        return new Opening(
                upload,
                base,
                openedAt,
                order,
                ledger.nowMillis(),
                ledger.now().version(),
                overwrite,
                own.or(settings.policy()),
                level);
    }

    @Override
    public String toString() {
        return caller.token() + " under " + binding.key + " to " + table() + ": " + intent;
    }
}
