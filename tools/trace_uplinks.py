import numpy as np,sys
d=np.load(sys.argv[1]+'.artifacts/traffic.npz');n=list(d['names']);w=d['wire_bytes'].astype(float);c=d['caps'];t0=float(np.ravel(d['start_s'])[0])
tot=w.sum(axis=(0,2))
k=int(sys.argv[2]) if len(sys.argv)>2 else 0
up=[i for i,x in enumerate(n) if 'uplink' in x];m=c[up].max()
for nm,ix in(('fast',[i for i in up if c[i]==m]),('slow',[i for i in up if c[i]<m])):
  u=w[:,k,ix].sum(1)/c[ix].sum()*10;z=int(round(-t0*10));u=u[z:];e=np.nonzero(u>0.05)[0][-1]+1
  print(nm,'capsec',round(u.sum()/10,2),'max',round((w[z:,k,ix].sum(0)/c[ix]).max(),2),'end',e/10,'median',round(np.median(u[:e]),3))
  print(' start',' '.join('%.2f'%x for x in u[:16]),'| tail',' '.join('%.2f'%x for x in u[e-16:e]),'| mean',u[30:e-30].mean().round(4));break
