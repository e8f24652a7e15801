"""checked.py FOLDER SEED ROUNDS. The checker's workload on a cluster with a remote zone, which is cut off again and again. Its clients reach both sides.
In every other cut a remote node is killed and started."""
from common import *
import random
r, H, F, C, check_tool = Rig(sys.argv[1]), 'zh', 'zf', 'zclients', os.path.dirname(os.environ['AL']) + '/check'
random.seed(sys.argv[2]); faults = []
def note(kind, nodes, start): faults.append(dict(type='Fault', kind=kind, nodes=nodes, startMicros=int(start * 1e6), endMicros=int(time.time() * 1e6)))
try:
    r.network([H, F, C], {(H, F): 80, (H, C): 0, (F, C): 0})
    r.cluster([(H, 'pointer,store,commit,build@home')] + [(H, 'serve@home')] * 2 + [(F, 'serve@far')] * 3, remote_zones='far', history_seconds=90, idempotency_seconds=240)
    assert r.ready(); far = r.having('serve', F)
    recorder = r.spawn('check', C, check_tool, 'record', '--cluster', r.dir + '/cluster/cluster.json', '--seed', sys.argv[2], '--duration', 3600, '--stop-file', r.dir + '/stop', r.dir + '/record.lines')
    time.sleep(30)
    for n in range(int(sys.argv[3])):
        start = time.time(); r.link(H, F, loss=100); time.sleep(random.uniform(8, 20)); note('cut-zone', far, start)
        if n % 2:
            victim, start = random.choice(far), time.time(); r.kill(victim); r.start(victim); log(victim, 'is ready again in the cut:', r.ready([victim], 30)); time.sleep(5)
        r.link(H, F, loss=0)
        if n % 2: note('kill', [victim], start)
        time.sleep(random.uniform(10, 30))
    open(r.dir + '/stop', 'w').close(); recorder.wait()
    open(r.dir + '/faults.lines', 'w').writelines(json.dumps(f) + '\n' for f in faults)
finally: r.down()
subprocess.run([check_tool, 'verify', r.dir + '/record.lines', r.dir + '/faults.lines'])
