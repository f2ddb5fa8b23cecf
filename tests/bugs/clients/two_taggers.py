"""The harness with a second tagger, so that one of a tenant's chains can be behind alone."""

from harness import Cluster

SECOND_TAGGER = 7103
plain_init = Cluster.__init__


def with_two_taggers(self, **shape):
    plain_init(self, **shape)
    self.counts["tagger"] = 2


def add_other_chain(cluster):
    taps = ["--tagger", "tagger-2", "--exit", "exit-1", "--egress", "127.0.0.1:8000"]
    function = ["--function", "fw=witness-1,127.0.0.1:9000"]
    cluster.run("chain", "add", "other", "--tenant", "a", "--vni", 101, *taps, *function)


Cluster.__init__ = with_two_taggers
