package almanac.engine.cluster;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Deadlines;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.Peers;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends calls to nodes, this one included, and answers theirs. */
public final class Calls {
    private static final Logger LOG = LoggerFactory.getLogger(Calls.class);

    /** The tag of a message that holds another, with the node that it is for and its timeout. */
    private static final String ONWARD = "onward";

    /** No such message is taken while so much is on its way, and no heavy one past half of it. */
    private static final long ONWARD_BYTES = 16 << 20;

    private static final long ONWARD_CALL_BYTES = 2 << 10;

    private static final ClassValue<String> TAGS = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
            JsonTypeName tag = type.getAnnotation(JsonTypeName.class);
            if (tag == null) {
                throw new IllegalArgumentException(type.getName() + " needs a wire tag: give it a @JsonTypeName");
            }
            return tag.value();
        }
    };

    /** The message stays in memory until it is answered. A call from this node has none. */
    public interface Begin<C, R> {
        CompletableFuture<R> with(C call, int messageBytes);
    }

    private record Handler<C extends Call<R>, R>(Class<C> type, Begin<C, R> begin, boolean needsTask) {
        CompletableFuture<R> handle(Object call, int messageBytes) {
            try {
                return begin.with(type.cast(call), messageBytes);
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    private final String self;
    private final Scheduler scheduler;
    private final Peers peers;
    /** Coding a heavy message takes several times its size for a moment, which is charged to nobody. */
    private final Permits heavyCoding;

    private final Map<String, Handler<?, ?>> handlers = new ConcurrentHashMap<>();
    private final Map<String, Function<Decoder, CompletableFuture<byte[]>>> atOnce = new ConcurrentHashMap<>();
    private final AtomicLong onwardBytes = new AtomicLong();

    public Calls(String self, Scheduler scheduler, Peers peers) {
        this.self = self;
        this.scheduler = scheduler;
        this.peers = peers;
        this.heavyCoding = new Permits(scheduler, 1);
    }

    /** Each call is answered in a task of its own. */
    public <C extends Call<R>, R> void answer(Class<C> type, Function<C, R> answer) {
        answerLater(type, call -> scheduler.spawn(() -> answer.apply(call)));
    }

    /** For calls so frequent that a task each would count. {@code begin} runs in the caller's task, and must not wait. */
    public <C extends Call<R>, R> void answerLater(Class<C> type, Function<C, CompletableFuture<R>> begin) {
        answerBySize(type, (call, _) -> begin.apply(call));
    }

    /** As {@link #answerLater}, for a handler that counts its memory. */
    public <C extends Call<R>, R> void answerBySize(Class<C> type, Begin<C, R> begin) {
        add(new Handler<>(type, begin, /* needsTask= */ true));
    }

    /** The same, for a handler that any thread may run. */
    public <C extends Call<R>, R> void answerAnywhere(Class<C> type, Begin<C, R> begin) {
        add(new Handler<>(type, begin, /* needsTask= */ false));
    }

    private void add(Handler<?, ?> handler) {
        Class<?> type = handler.type();
        Handler<?, ?> former = handlers.put(TAGS.get(type), handler);
        if (former != null && !former.type().equals(type)) {
            throw new IllegalArgumentException(
                    type.getName() + " has the tag of " + former.type().getName());
        }
    }

    /** For calls that code their own bytes, after the tag. {@code answer} runs on the thread that brings one, and must not wait. */
    public void answerAtOnce(String tag, Function<Decoder, CompletableFuture<byte[]>> answer) {
        atOnce.put(tag, answer);
    }

    /** Sends such a call to another node. One that is small, with its reply, takes the quickest way. Any thread. */
    public CompletableFuture<byte[]> sendAtOnce(String node, byte[] message, boolean isSmall, long timeoutMillis) {
        return isSmall ? peers.sendSmall(node, message, timeoutMillis) : peers.send(node, message, timeoutMillis);
    }

    /** The same by {@link Peers#sendBulk}, to any node. */
    public CompletableFuture<byte[]> sendBulk(String node, byte[] array, int length, long timeoutMillis) {
        return node.equals(self) ? receive(array) : peers.sendBulk(node, array, length, timeoutMillis);
    }

    /** The future fails with the handler's {@link AlmanacException}, or with {@code UNAVAILABLE}. Tasks only, if it goes to this node and is answered neither in a task of its own nor {@linkplain #answerAnywhere anywhere}. */
    public <R> CompletableFuture<R> send(String node, Call<R> call, long timeoutMillis) {
        String name = TAGS.get(call.getClass());
        if (node.equals(self)) {
            Handler<?, ?> handler = handlers.get(name);
            CompletableFuture<?> reply =
                    handler == null ? CompletableFuture.failedFuture(unanswered(name)) : handler.handle(call, 0);
            return reply.thenApply(value -> call.replyType().cast(sent(value)));
        }
        return send(node, new Encoder(), call, timeoutMillis);
    }

    /**
     * As {@link #send}, with a second try in what is left of the time, for a call that changes nothing. A machine that loses power closes no
     * connection, so the first call after its return fails, however much later that is.
     */
    public <R> CompletableFuture<R> sendWithSecondTry(String node, Call<R> call, long timeoutMillis) {
        long endMillis = scheduler.monotonicMillis() + timeoutMillis;
        return send(node, call, timeoutMillis).exceptionallyCompose(failure -> {
            long leftMillis = endMillis - scheduler.monotonicMillis();
            return leftMillis > 0 && !node.equals(self)
                    ? send(node, call, leftMillis)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** As {@link #send}, by way of a third node. */
    <R> CompletableFuture<R> sendThrough(String way, String node, Call<R> call, long timeoutMillis) {
        return send(way, new Encoder().text(ONWARD).text(node).number(timeoutMillis), call, timeoutMillis);
    }

    public String self() {
        return self;
    }

    private <R> CompletableFuture<R> send(String node, Encoder envelope, Call<R> call, long timeoutMillis) {
        Encoder head = envelope.text(TAGS.get(call.getClass())).number(Math.max(0, timeoutMillis));
        Supplier<byte[]> encode = () -> Cbor.encode(call, head).toBytes();
        CompletableFuture<byte[]> replied = isHeavy(call)
                ? scheduler
                        .spawn(() -> peers.send(node, codeHeavy(encode), timeoutMillis))
                        .thenCompose(reply -> reply)
                : peers.send(node, encode.get(), timeoutMillis);
        return replied.thenCompose(reply -> {
            if (reply[0] == 0) {
                throw new AlmanacException(Cbor.decode(reply, 1, Problem.class));
            }
            return code(reply.length > Limits.LIGHT_BYTES, () -> Cbor.decode(reply, 1, call.replyType()));
        });
    }

    /** Answers a message from another node. Any thread may call this. */
    public CompletableFuture<byte[]> receive(byte[] message) {
        Decoder in = new Decoder(message);
        String name = in.text();
        Function<Decoder, CompletableFuture<byte[]>> answer = atOnce.get(name);
        if (answer != null) {
            return answer.apply(in);
        }
        if (name.equals(ONWARD)) {
            String node = in.text();
            long timeoutMillis = in.number();
            return passOn(node, message, in.position(), timeoutMillis);
        }
        Handler<?, ?> handler = handlers.get(name);
        if (handler == null) {
            throw unanswered(name);
        }
        long deadlineMillis = Deadlines.after(scheduler.monotonicMillis(), in.number());
        Supplier<Object> decode = () -> Cbor.decode(message, in.position(), handler.type());
        Object light = message.length > Limits.LIGHT_BYTES ? null : decode.get();
        Supplier<CompletableFuture<byte[]>> answering =
                () -> begin(handler, light != null ? light : codeHeavy(decode), message.length, deadlineMillis)
                        .handle((value, failure) -> failure == null
                                ? code(isHeavy(value), () -> reply(true, value)).whenComplete((_, _) -> sent(value))
                                : code(false, () -> reply(false, problemOf(handler, AlmanacException.unwrap(failure)))))
                        .thenCompose(reply -> reply);
        return light != null && !handler.needsTask()
                ? answering.get()
                : scheduler.spawn(answering).thenCompose(reply -> reply);
    }

    /** A call whose sender has given up meanwhile is not begun. */
    private CompletableFuture<?> begin(Handler<?, ?> handler, Object call, int messageBytes, long deadlineMillis) {
        return scheduler.monotonicMillis() > deadlineMillis
                ? CompletableFuture.failedFuture(Deadlines.missed())
                : handler.handle(call, messageBytes);
    }

    /** Each sender has admitted its own calls, but many may come this way at once. */
    private CompletableFuture<byte[]> passOn(String node, byte[] message, int start, long timeoutMillis) {
        long bytes = ONWARD_CALL_BYTES + message.length;
        long mostBytes = message.length > Limits.LIGHT_BYTES ? ONWARD_BYTES / 2 : ONWARD_BYTES;
        if (onwardBytes.getAndUpdate(held -> held < mostBytes ? held + bytes : held) >= mostBytes) {
            String why = "Node " + self + " passes on as much as it can for nodes whose link is cut. Try again.";
            return CompletableFuture.completedFuture(
                    reply(false, Budget.tooMany(why).problem()));
        }
        return scheduler
                .spawn(() -> peers.send(node, Arrays.copyOfRange(message, start, message.length), timeoutMillis))
                .thenCompose(reply -> reply)
                .whenComplete((_, _) -> onwardBytes.addAndGet(-bytes));
    }

    private <T> CompletableFuture<T> code(boolean heavy, Supplier<T> coding) {
        return heavy ? scheduler.spawn(() -> codeHeavy(coding)) : CompletableFuture.completedFuture(coding.get());
    }

    private <T> T codeHeavy(Supplier<T> coding) {
        return heavyCoding.with(() -> scheduler.await(scheduler.compute(coding)));
    }

    private static boolean isHeavy(Object message) {
        return message instanceof Weighed weighed && weighed.bytes() > Limits.LIGHT_BYTES;
    }

    private static Object sent(Object reply) {
        if (reply instanceof Weighed weighed) {
            weighed.sent();
        }
        return reply;
    }

    private Problem problemOf(Handler<?, ?> handler, Throwable failure) {
        return switch (failure) {
            case AlmanacException e -> e.problem();
            // A call that came late, after the cleaner took what it names.
            case MissingObjectException _ ->
                new Problem(ErrorCode.UNAVAILABLE, "Node " + self + " was too late. Try again.", Map.of());
            case CorruptFileException damage -> {
                LOG.warn("{} met a damaged file: {}", handler.type().getName(), damage.getMessage());
                yield new Problem(ErrorCode.UNAVAILABLE, "Node " + self + " met a damaged file.", Map.of());
            }
            default -> {
                LOG.warn("{} failed", handler.type().getName(), failure);
                yield new Problem(ErrorCode.INTERNAL, "Node " + self + " failed; see its log.", Map.of());
            }
        };
    }

    private AlmanacException unanswered(String name) {
        return ErrorCode.UNAVAILABLE.because("Node " + self + " doesn't answer " + name + ".");
    }

    private static byte[] reply(boolean succeeded, Object value) {
        return Cbor.encode(value, new Encoder().flag(succeeded)).toBytes();
    }
}
