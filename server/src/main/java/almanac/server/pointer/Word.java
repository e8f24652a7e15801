package almanac.server.pointer;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a member that runs, or whose disk keeps its {@link Pledge}, says to one that wants to resume. The rules are checked
 * in experiments/proof.
 *
 * @param run its own
 * @param voters as of the end of its log
 * @param runs the latest of each member in its log, committed or not
 */
record Word(String id, long groupId, long run, Voters voters, Map<String, Long> runs) {
    static Word read(byte[] bytes) {
        return JsonMapper.shared().readValue(bytes, Word.class);
    }

    byte[] toBytes() {
        return JsonMapper.shared().writeValueAsBytes(this);
    }

    boolean isOutdatedBy(List<Word> others) {
        return others.stream().anyMatch(other -> other.groupId == groupId && other.runs.getOrDefault(id, 0L) > run);
    }

    /**
     * Whether this is proven to be the member's latest run. That takes a majority in which nobody knows of a later run of
     * another. Had any been succeeded, the first such entry would have reached one of the rest, who would still have it.
     */
    boolean isConfirmedBy(List<Word> others) {
        List<Word> all = Stream.concat(Stream.of(this), others.stream())
                .filter(word -> word.groupId == groupId)
                .toList();
        List<Word> current =
                all.stream().filter(word -> !word.isOutdatedBy(all)).toList();
        // A former voter's old list must not hold the present ones up. It might as well be switched off.
        return isInMajorityOf(current)
                || isInMajorityOf(current.stream()
                        .filter(word -> voters.all().contains(word.id))
                        .toList());
    }

    private boolean isInMajorityOf(List<Word> current) {
        return current.contains(this)
                && current.stream()
                        .flatMap(word -> Stream.of(word.voters.now(), word.voters.before()))
                        .filter(voters -> !voters.isEmpty())
                        .allMatch(voters -> current.stream()
                                        .filter(word -> voters.contains(word.id))
                                        .count()
                                > voters.size() / 2);
    }
}
