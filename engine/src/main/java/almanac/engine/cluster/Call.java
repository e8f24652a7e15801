package almanac.engine.cluster;

/** A message that another node answers with an {@code R}. Implementations are records. */
public interface Call<R> {
    Class<R> replyType();
}
