package almanac.client;

import java.util.Optional;

/** Who made a change, a held edit or a commit. */
public interface Authored extends Reply {
    /** The name of the token that wrote, or else its id. Empty if none did, or several, or if that is no longer known. */
    default Optional<String> tokenName() {
        return json().path("token_name").stringValueOpt();
    }

    /** The person that it acted for: see {@link WriteOptions#actor}. */
    default Optional<String> actor() {
        return json().path("actor").stringValueOpt();
    }
}
