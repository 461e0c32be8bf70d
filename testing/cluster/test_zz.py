from test_disk_faults import *
import time, threading
@pytest.mark.parametrize("disk,keys,size,depth", [("56MiB",200,100000,64),("128MiB",450,100000,200),("52MiB",200,100000,1000),("64MiB",40000,400,2000)])
def test_zz(start_lab, disk,keys,size,depth):
    lab = start_lab(5, "--memory-disks", disk, memory="64MiB", settings=STEADY)
    end=time.time()+15; n=0; errs=0; worst=0
    while time.time()<end:
        t=time.time()
        try:
            with lab.client() as c:
                for _ in range(10):
                    t=time.time()
                    r=c.pipeline((("PUT", f"key{(n+i)%keys}", os.urandom(size)) for i in range(depth)), depth); n+=depth
                    worst=max(worst,time.time()-t)
                    if any(isinstance(x,Exception) for x in r): errs+=1; break
        except (ReplyError, OSError) as e: errs+=1
    last=eventually(lambda: write_some(lab), 30)
    lab.converge(last)
    eventually(lambda: not any("cannot keep up" in str(lab.info(v)["trouble"]) for v in range(5)), 20)
    print("RESULT", disk, n*size>>20, "MiB errs", errs, "worst", round(worst,2), "epoch", lab.info(0)["epoch"], "ckpts", lab.info(0)["checkpoints"], "pauses", [lab.log(v).count("resumes") for v in range(5)], "nospace", [lab.log(v).count("No space") for v in range(5)])
    lab.run("kill","all"); lab.run("start","all"); lab.converge(eventually(lambda: write_some(lab), 30))
