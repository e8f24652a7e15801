package almanac.engine.follow;

import almanac.engine.admit.Charge;
import almanac.engine.tenant.Grant;
import java.util.List;

/** The names of a tenant's tables. A follower gets the whole list after each change, without the tables that its token is not for. */
final class TenantTopic extends Topic {
    private final TenantFeed feed;
    private List<String> tables = List.of();
    private byte[] frame = {};
    private int lists;

    TenantTopic(Followers followers, Charge charge, String tenant) {
        super(followers, charge);
        this.feed = new TenantFeed(followers.feeds, tenant, this);
    }

    @Override
    Feed feed() {
        return feed;
    }

    void listed(List<String> names) {
        tables = names;
        frame = new Frames(feed.name).tables(true, names).only();
        lists++;
        wakeAll();
    }

    @Override
    Subscription subscribe(Subscriber subscriber, long version, long maxBytes) {
        return new Subscription(subscriber) {
            private int sent;

            @Override
            Topic topic() {
                return TenantTopic.this;
            }

            @Override
            Progress step(Outlet outlet) {
                if (sent < lists) {
                    outlet.write(frameFor(subscriber.grant));
                    sent = lists;
                    hasState = true;
                }
                return hasState ? Progress.LEVEL : Progress.WAITS;
            }
        };
    }

    private byte[] frameFor(Grant grant) {
        return grant.tables() == null
                ? frame
                : new Frames(feed.name)
                        .tables(false, tables.stream().filter(grant::covers).toList())
                        .only();
    }
}
