package almanac.engine.cluster;

/**
 * A message that another node answers with an {@code R}. Implementations are records, each with a {@code @JsonTypeName}
 * such as {@code "count-rows"}: the tag that it travels under, whatever its class is called.
 */
public interface Call<R> {
    Class<R> replyType();
}
