package almanac.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Ties each write to one life of its tenant. A tenant's deletion erases the outcomes of its writes, so a late retry would be saved
 * again in the next tenant of that name. Only the admin token gets that far, and so only it asks for ids, once for each tenant.
 *
 * <p>A key that this library makes ends in the id, so that a retry by another process names it too, also if text was added to it. Thread-safe.
 */
final class TenantIds {
    static final String HEADER = "Almanac-Tenant-Id";

    private static final int MOST_KEPT = 100_000;
    private static final int QUESTIONS_AT_ONCE = 32;
    private static final String IN_KEY = ".tenant-";
    private static final Pattern KEY_WITH_ID =
            Pattern.compile("[0-9a-f-]{36}" + Pattern.quote(IN_KEY) + "([0-9a-f]{16})");
    private static final Pattern ISSUED_TOKEN = Pattern.compile("alm_[0-9a-f]{16}_[0-9a-f]+");

    private final boolean outlivesTenants;
    private final Function<Call, Response> sender;
    private final Map<String, String> byTenant = new ConcurrentHashMap<>();

    /** The ids of the writes whose outcome is unknown, and whose keys are their callers' own. */
    private final Map<Write, String> unsettled = new ConcurrentHashMap<>();

    record Write(String tenant, String key) {
        static @Nullable Write of(Call call) {
            String key = call.idempotencyKey();
            String tenant = key == null ? null : call.tenant();
            return key == null || tenant == null ? null : new Write(tenant, key);
        }
    }

    TenantIds(String token, Function<Call, Response> sender) {
        this.outlivesTenants = !ISSUED_TOKEN.matcher(token).matches();
        this.sender = sender;
    }

    /** It asks anew, since a key that has been handed out can't follow its tenant to another id. */
    String newKey(String tenant) {
        String key = UUID.randomUUID().toString();
        String id = outlivesTenants ? ask(new Write(tenant, key)) : null;
        return id == null ? key : key + IN_KEY + id;
    }

    /** Gives a write its tenant's id, before its first attempt. */
    void tie(Call call) {
        Write write = Write.of(call);
        if (write == null) {
            return;
        }
        String earlier = earlierId(write);
        String id = earlier != null ? earlier : presentId(write);
        if (id != null) {
            tie(call, id);
        }
    }

    /** For a new write. It may be out of date. Null if the token needs none, or may not know it. */
    private @Nullable String presentId(Write write) {
        if (!outlivesTenants) {
            return null;
        }
        String known = byTenant.get(write.tenant());
        return known != null ? known : ask(write);
    }

    /** As {@link #presentId}, by tenant, for writes to different tenants. */
    Map<String, Optional<String>> presentIds(Collection<Write> writes) {
        Map<String, Optional<String>> ids = new ConcurrentHashMap<>();
        List<Runnable> questions = new ArrayList<>();
        for (Write write : writes) {
            Runnable question = () -> ids.put(write.tenant(), Optional.ofNullable(presentId(write)));
            if (outlivesTenants && writes.size() > 1 && !byTenant.containsKey(write.tenant())) {
                questions.add(question);
            } else {
                question.run();
            }
        }
        if (!questions.isEmpty()) {
            runSideBySide(questions, writes.iterator().next().key());
        }
        return ids;
    }

    /** The first failure ends them all. */
    private static void runSideBySide(List<Runnable> questions, String idempotencyKey) {
        ExecutorService threads = Executors.newFixedThreadPool(QUESTIONS_AT_ONCE, work -> {
            Thread thread = new Thread(work, "almanac-tenant-ids");
            thread.setDaemon(true);
            return thread;
        });
        try {
            CompletionService<Boolean> answers = new ExecutorCompletionService<>(threads);
            questions.forEach(question -> answers.submit(question, true));
            for (int left = questions.size(); left > 0; left--) {
                Objects.requireNonNull(Waits.of(answers::take)).get();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException(Problem.interrupted(), idempotencyKey);
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof RuntimeException own ? own : new CompletionException(failed.getCause());
        } finally {
            threads.shutdownNow();
        }
    }

    /** Notes and returns the id that {@code tenant_changed} gives, if it gives one. */
    @Nullable
    String learn(String tenant, Problem changed) {
        String present = changed.detail("tenant_id").asString("");
        if (present.isEmpty()) {
            return null;
        }
        keep(byTenant, tenant, present);
        return present;
    }

    /**
     * After {@code tenant_changed}, gives the present id to a write that is new, and only had an old one from this client's memory.
     *
     * @return false for a retry, which must not be sent again
     */
    boolean tieAnew(Call call, Problem changed, boolean mayHaveLanded) {
        Write write = Write.of(call);
        String present = write == null ? null : learn(write.tenant(), changed);
        if (write == null || present == null || mayHaveLanded || (!call.hasMadeKey() && earlierId(write) != null)) {
            return false;
        }
        tie(call, present);
        return true;
    }

    /** A later call under the same key is a retry of this one. */
    void leftOpen(Call call) {
        leftOpen(Write.of(call), call.tenantId());
    }

    void leftOpen(@Nullable Write write, @Nullable String id) {
        if (write != null && id != null && earlierId(write) == null) {
            keep(unsettled, write, id);
        }
    }

    /** A later call under the same key may be a script that fills the next tenant. */
    void settled(Call call) {
        settled(unsettled.isEmpty() ? null : Write.of(call));
    }

    void settled(@Nullable Write write) {
        if (write != null) {
            unsettled.remove(write);
        }
    }

    /** For a tenant that this client has made or deleted. */
    void forget(String tenant) {
        byTenant.remove(tenant);
    }

    private static void tie(Call call, String id) {
        call.header(HEADER, id).endMadeKeyWith(IN_KEY + id);
    }

    /** The id under which it was sent before, as far as its key or this client tells. */
    @Nullable
    String earlierId(Write write) {
        String id = idIn(write.key());
        return id != null ? id : unsettled.get(write);
    }

    /** Null unless this library made the key, with the admin token. */
    private static @Nullable String idIn(String idempotencyKey) {
        Matcher key = KEY_WITH_ID.matcher(idempotencyKey);
        return key.lookingAt() ? key.group(1) : null;
    }

    /** Null if the question is refused. The write then gets its own answer, as for a wrong token. */
    private @Nullable String ask(Write write) {
        try {
            Call question = Call.get(Call.tenantPath(write.tenant()) + "/id").expecting("tenant_id");
            String id = sender.apply(question).json().required("tenant_id").asString();
            keep(byTenant, write.tenant(), id);
            return id;
        } catch (RefusedException refused) {
            return null;
        } catch (UnavailableException failure) {
            // The caller may be settling an earlier call under the same key.
            throw new OutcomeUnknownException(failure.problem(), write.key());
        }
    }

    private static <K> void keep(Map<K, String> ids, K key, String id) {
        if (ids.size() >= MOST_KEPT) {
            ids.clear();
        }
        ids.put(key, id);
    }
}
