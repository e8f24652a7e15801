package almanac.engine.follow;

import almanac.engine.admit.Charge;
import almanac.engine.core.Problem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the followers' thread knows of one {@link Feed}, and who follows that. It ends with its last subscription. */
abstract class Topic {
    final Followers followers;
    final Set<Subscription> subscriptions = new LinkedHashSet<>(2);

    /** Under the share of its first follower. */
    final Charge charge;

    Topic(Followers followers, Charge charge) {
        this.charge = charge;
        this.followers = followers;
    }

    abstract Feed feed();

    abstract Subscription subscribe(Subscriber subscriber, long version, long maxBytes);

    void remove(Subscription subscription) {
        subscriptions.remove(subscription);
        followers.left(subscription.subscriber, this);
        if (subscriptions.isEmpty()) {
            followers.remove(this);
        }
    }

    /** Has each subscription look at it again. */
    final void wakeAll() {
        for (Subscription subscription : subscriptions) {
            subscription.subscriber.wake(subscription);
        }
    }

    final void end(Problem why) {
        List.copyOf(subscriptions).forEach(subscription -> subscription.subscriber.refuse(subscription, why));
    }
}
