"""Needs the feed python-feed, of the table python-feed."""

from cluster_case import ClusterCase, deny_request, drop_reply

from sealstore import Key, NotAppliedError, OutcomeUnknownError, Record

FEED = "python-feed"


def read_through(feed, position):
    transactions = []
    while True:
        page = feed.read_page()
        transactions += page.transactions
        if page.position >= position:
            return transactions


class NamedFeedTest(ClusterCase):
    def test_continues_after_acknowledgement(self):
        key = Key(FEED, self.partition)

        def sell_seat(tx):
            tx.put(key, b"\xff")
            tx.put(self.seat, "other table")
            tx.add_to_counter(key, 2)

        first = self.client.run_transaction(sell_seat).position
        feed = self.client.open_named_feed(FEED)
        sale = read_through(feed, first)[-1]
        self.assertEqual((sale.puts, sale.counters), ([Record(key, b"\xff", first)], {key: 2}))
        self.assertEqual(read_through(self.client.open_named_feed(FEED), first)[-1], sale)

        feed.acknowledge()
        second = self.client.run_transaction(lambda tx: tx.delete(key)).position

        transactions = read_through(self.client.open_named_feed(FEED), second)
        self.assertEqual([(each.position, each.deletes) for each in transactions], [(second, [key])])

    def test_reports_unknown_outcome_of_acknowledgement_with_unanswered_copy(self):
        feed = self.connect_with_faults([drop_reply, deny_request, deny_request]).open_named_feed(FEED)
        position = feed.read_page().position
        self.assertRaises(OutcomeUnknownError, feed.acknowledge, position)
        self.assertRaises(NotAppliedError, feed.acknowledge, position)

    def test_refuses_unknown_feed(self):
        with self.assertRaisesRegex(NotAppliedError, "feed=unknown does not exist"):
            self.client.open_named_feed("unknown").read_page()
